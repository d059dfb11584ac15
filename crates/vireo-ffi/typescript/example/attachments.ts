/** Shows a photo, or a button that saves a file. */

import type { Attachment, Client } from "../src/index.js";
import { createElement } from "./dom.js";

const MAX_PHOTO_BYTES = 20 << 20;

export class AttachmentViews {
  /** The object URL of each photo, by its descriptor. */
  readonly #photoUrls = new Map<string, Promise<string>>();

  constructor(readonly client: Client) {}

  /** A stranger's file is downloaded only on a click. */
  createElement(attachment: Attachment, isAccepted: boolean): HTMLElement {
    const { name, length, descriptor } = attachment;
    if (isAccepted && length <= MAX_PHOTO_BYTES && /\.(jpe?g|png|gif|webp|avif)$/i.test(name)) {
      const url = this.#photoUrls.get(descriptor) ?? this.#download(attachment);
      this.#photoUrls.set(descriptor, url);
      const image = createElement("img", { alt: name });
      url.then(
        (src) => Object.assign(image, { src }),
        (error) => Object.assign(image, { alt: `${name}: ${error.message}` }),
      );
      return image;
    }
    const onclick = async () => createElement("a", { href: await this.#download(attachment), download: name }).click();
    return createElement("button", { type: "button", onclick }, `Save ${name} (${Math.ceil(length / 1000)} KB)`);
  }

  /** With this type, the browser never runs the content as a page of this origin. */
  async #download(attachment: Attachment): Promise<string> {
    const content = await this.client.downloadAttachment(attachment);
    return URL.createObjectURL(new Blob([content], { type: "application/octet-stream" }));
  }
}
