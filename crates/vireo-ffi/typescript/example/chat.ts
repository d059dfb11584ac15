/** A chat page for the relays of `vireo dev`: sign-up and the user's actions. */

import { Client, VireoError } from "../src/index.js";
import { getElement, handleSubmit, showNotice } from "./dom.js";
import { ChatView } from "./view.js";

interface Relay {
  id: string;
  url: string;
  domain: string;
}

const PENDING_DELAY_MS = 200;

/** `?profile=NAME` opens a second account in the same browser. */
const profile = new URLSearchParams(location.search).get("profile") ?? "chat";
const relays: Relay[] = await (await fetch("relays.json")).json();

addEventListener("unhandledrejection", ({ reason }) => showNotice(reason.message));
for (const select of document.querySelectorAll("select")) {
  select.append(...relays.map((relay) => new Option(relay.domain, relay.url)));
}
void openAccount().then(async (client) => runChat(client ?? (await signUp())));

/** A profile is also missing after the browser has evicted it. */
async function openAccount(): Promise<Client | undefined> {
  try {
    const client = await Client.open(profile);
    if (await client.getAddress()) return client;
    await client.close();
  } catch (error) {
    if (!(error instanceof VireoError && error.code === "no_account")) throw error;
  }
}

function signUp(): Promise<Client> {
  getElement("#sign-up").hidden = false;
  let client: Client | undefined;
  return new Promise((resolve) => {
    handleSubmit("#sign-up", async (readField) => {
      client ??= await Client.openOrCreate(profile, readField("relay"));
      // After a name was refused, the account exists, and the user may have chosen another relay.
      await client.moveTo(readField("relay"));
      await client.claimAddress(readField("name"));
      getElement("#sign-up").hidden = true;
      resolve(client);
    });
  });
}

async function runChat(client: Client): Promise<never> {
  const view = new ChatView(client, await client.getAccountId());
  getElement("#own-address").textContent = await client.getAddress();
  getElement("#app").hidden = false;
  addEventListener("online", () => client.retryNow());
  document.onvisibilitychange = () => view.refresh();
  handleConversationActions(client, view);

  const homeSelect = getElement<HTMLSelectElement>("#home");
  const showHome = async () => {
    const { home } = await client.getRoute();
    homeSelect.value = relays.find((relay) => relay.id === home)?.url ?? "";
  };
  homeSelect.onchange = async () => {
    await client.moveTo(homeSelect.value).finally(showHome);
    showNotice(`Your account has moved to ${homeSelect.selectedOptions[0]?.text}. Your address stays the same.`);
  };

  void showHome();
  view.refresh();
  const timeline = await client.openTimeline({ after: await client.synchronize() });
  for (;;) {
    view.refresh();
    const entries = await timeline.nextEntries();
    if (entries.some((entry) => entry.kind === "home_changed")) void showHome();
  }
}

function handleConversationActions(client: Client, view: ChatView): void {
  // What this device sends is not a timeline entry, so the other tabs must be told.
  const tabs = new BroadcastChannel(`chat/${profile}`);
  tabs.onmessage = () => view.refresh();
  const refreshTabs = () => {
    view.refresh();
    tabs.postMessage(null);
  };
  const sendMessage = async (...values: Parameters<Client["send"]>) => {
    // Shows the message as pending while the home is unreachable.
    const timer = setTimeout(refreshTabs, PENDING_DELAY_MS);
    const { key } = await client.send(...values).finally(() => clearTimeout(timer));
    refreshTabs();
    void client.waitForOutcome(key).then(refreshTabs);
  };

  handleSubmit("#new-chat", async (readField) => view.select(await client.resolveAddress(readField("address"))));
  handleSubmit("#new-group", async (readField) => {
    view.select(await client.createGroup(readField("name"), readField("members").match(/[^\s,]+/g) ?? []));
    getElement<HTMLDetailsElement>("details").open = false;
    refreshTabs();
  });
  // The user can type the next message while this one waits.
  getElement("#composer").onsubmit = async (event) => {
    event.preventDefault();
    const input = getElement<HTMLInputElement>("#composer [name=text]");
    const text = input.value;
    input.value = "";
    try {
      await sendMessage(view.selectedId, text);
    } catch (error) {
      input.value = text + input.value;
      throw error;
    }
  };
  const photoInput = getElement<HTMLInputElement>("#photo");
  photoInput.onchange = async () => {
    const [recipient, file] = [view.selectedId, photoInput.files?.[0]];
    if (!file) return;
    photoInput.value = "";
    const attachment = await client.uploadAttachment(file, file.name, {
      progress: (state) => showNotice(`Uploading: ${Math.floor((100 * state.transferredBytes) / (file.size || 1))}%`),
    });
    await sendMessage(recipient, "", { attachments: [attachment] });
  };
  getElement("#back").onclick = () => view.select("");
  getElement("#accept").onclick = async () => {
    await (view.isGroupSelected ? client.acceptGroup(view.selectedId) : client.acceptContact(view.selectedId));
    refreshTabs();
  };
}
