/** Helpers for the page. Other people's text reaches it only as text nodes. */

const NOTICE_DURATION_MS = 6000;

let noticeTimer: ReturnType<typeof setTimeout> | undefined;

export function getElement<T extends HTMLElement = HTMLElement>(selector: string): T {
  return document.querySelector(selector) as T;
}

export function createElement<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  properties: Partial<HTMLElementTagNameMap[Tag]>,
  ...children: (Node | string)[]
): HTMLElementTagNameMap[Tag] {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function showNotice(text: string): void {
  const notice = getElement("#notice");
  notice.textContent = text;
  notice.hidden = false;
  clearTimeout(noticeTimer);
  noticeTimer = setTimeout(() => notice.toggleAttribute("hidden", true), NOTICE_DURATION_MS);
}

/** Runs `submit` with a function that reads a field. The form keeps its input if that fails. */
export function handleSubmit(selector: string, submit: (readField: (name: string) => string) => Promise<void>): void {
  const form = getElement<HTMLFormElement>(selector);
  const button = getElement<HTMLButtonElement>(`${selector} [type=submit]`);
  form.onsubmit = async (event) => {
    event.preventDefault();
    const fields = new FormData(form);
    button.disabled = true;
    try {
      await submit((name) => String(fields.get(name)));
      form.reset();
    } finally {
      button.disabled = false;
    }
  };
}
