/** Shows the profile's conversations, and the newest messages of the selected one. */

import type { Client, Conversation, ConversationMessage, Group } from "../src/index.js";
import { AttachmentViews } from "./attachments.js";
import { createElement, getElement } from "./dom.js";

const decoder = new TextDecoder();

export class ChatView {
  /** An account id or a group id; empty without a selection. */
  selectedId = "";
  #groups = new Map<string, Group>();
  #addresses = new Map<string, string>();
  readonly #attachments: AttachmentViews;
  #lastRender = Promise.resolve();
  #isRenderQueued = false;
  #expiryTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    readonly client: Client,
    readonly ownId: string,
  ) {
    this.#attachments = new AttachmentViews(client);
  }

  get isGroupSelected(): boolean {
    return this.#groups.has(this.selectedId);
  }

  select(id: string): void {
    this.selectedId = id;
    this.refresh();
  }

  /** Renders once more, however often it is called during a render. */
  refresh(): void {
    if (this.#isRenderQueued) return;
    this.#isRenderQueued = true;
    const render = () => {
      this.#isRenderQueued = false;
      return this.#render(this.selectedId);
    };
    this.#lastRender = this.#lastRender.then(render, render);
  }

  async #render(id: string): Promise<void> {
    if (id && !document.hidden) await this.client.markRead(id);
    const [groups, addresses, conversations, messages] = await Promise.all([
      this.client.listGroups(),
      this.client.listAddresses(),
      this.client.listConversations(),
      id ? this.client.readConversation(id, { limit: 100 }) : [],
    ]);
    this.#groups = new Map(groups.map((group) => [group.id, group]));
    this.#addresses = new Map([...addresses].map(([address, account]) => [account, address]));
    const conversationsById = new Map(conversations.map((conversation) => [conversation.contact, conversation]));
    const ids = [...new Set([...conversationsById.keys(), ...this.#groups.keys()])];
    const status = this.#groups.get(id)?.status;
    const isAccepted = status ? status !== "invited" : !conversationsById.get(id)?.isRequest;

    getElement("#conversations").replaceChildren(...ids.map((id) => this.#createItem(id, conversationsById.get(id))));
    getElement("#app").classList.toggle("has-selection", id !== "");
    getElement("#title").textContent = id ? this.#getName(id) : "Choose a conversation";
    getElement("#accept").hidden = isAccepted;
    getElement("#composer").hidden = !id || (status ?? "member") !== "member";
    const visibleMessages = messages.filter((message) => !message.isSilent);
    getElement("#messages").replaceChildren(
      ...visibleMessages.map((message) => this.#createMessage(message, isAccepted)),
    );
    this.#scheduleExpiry([...messages, ...conversations.map((conversation) => conversation.lastMessage)]);
  }

  /** No timeline entry reports that a message has disappeared. */
  #scheduleExpiry(messages: (ConversationMessage | null)[]): void {
    const delayMs = Math.min(...messages.map((message) => message?.expiresAtMs ?? Infinity)) - Date.now();
    clearTimeout(this.#expiryTimer);
    if (delayMs === Infinity) return;
    this.#expiryTimer = setTimeout(() => this.refresh(), Math.min(Math.max(delayMs, 500), 60_000));
  }

  #createItem(id: string, conversation?: Conversation): HTMLElement {
    const status = this.#groups.get(id)?.status;
    const message = conversation?.lastMessage;
    const excerpt =
      status === "invited" ? "Invitation" : decoder.decode(message?.content) || (message?.attachments[0]?.name ?? "");
    const button = createElement(
      "button",
      { type: "button", ariaCurrent: String(id === this.selectedId), onclick: () => this.select(id) },
      createElement("strong", {}, this.#getName(id)),
      createElement(
        "span",
        { className: "unread", hidden: !conversation?.unreadCount },
        `${conversation?.unreadCount}`,
      ),
      createElement("small", {}, excerpt),
    );
    return createElement("li", {}, button);
  }

  #createMessage(message: ConversationMessage, isAccepted: boolean): HTMLElement {
    const isSent = message.sender === this.ownId;
    const time = new Date(message.sentAtMs).toLocaleTimeString([], { timeStyle: "short" });
    return createElement(
      "li",
      { className: isSent ? "sent" : "" },
      ...message.attachments.map((attachment) => this.#attachments.createElement(attachment, isAccepted)),
      createElement("span", { dir: "auto" }, decoder.decode(message.content)),
      createElement("small", {}, `${time} · ${isSent ? message.status : this.#getName(message.sender)}`),
    );
  }

  /** The mark keeps a group's name from passing for an address. */
  #getName(id: string): string {
    const group = this.#groups.get(id);
    return group ? `# ${group.name}` : (this.#addresses.get(id) ?? id);
  }
}
