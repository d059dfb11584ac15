/** The JSON forms of the records in docs/protocol.md. */

export interface Signed<T> {
  record: T;
  signature: string;
}

export interface Route {
  account: string;
  version: number;
  incarnation: number;
  home: string;
  standby: boolean;
  hop?: { count: number; any_relay: boolean };
}

export interface StandbyPolicy {
  account: string;
  version: number;
  incarnation: number;
  preferred_homes: { home: string; signature: string }[];
  any_relay: string | null;
}

export interface CommittedRoute {
  route: Route;
  account_signature: string;
  directory_signature: string;
}

export interface DeviceList {
  account: string;
  version: number;
  devices: { id: string; encryption_key: string; revoked: boolean }[];
}

export interface Login {
  relay: string;
  nonce: string;
  account: string;
  device: string;
}

export interface RelayDescriptor {
  relay: string;
  version: number;
  client_urls: string[];
  peer_addresses: string[];
  protocol_versions: number[];
}

export interface Flow {
  sender: string;
  device: string;
  recipient: string;
}

export interface Message {
  flow: Flow;
  key: string;
  ciphertext: string;
}

export interface Envelope {
  message: Message;
  proof: string[];
  signature: string;
}

export interface Submit {
  envelope: Envelope;
  after: string | null;
  incarnation: number;
}

export interface SubmitMany {
  sender: string;
  device: string;
  first_key: string;
  body: { head: string; tail: string };
  copies: { recipient: string; part: string }[];
  signatures: string[];
  incarnation: number;
}

/** Has either `status` or `error`. */
export interface CopyResult {
  key: string;
  status?: MessageStatus;
  error?: Problem;
}

export type MessageStatus = "pending" | "overdue" | "delivered" | "unknown" | { expired: string };

export interface SavedMessage {
  key: string;
  status: MessageStatus;
}

/** An object with exactly one of the fields, or `"reset"`. */
export type TimelineEvent =
  | "reset"
  | {
      message?: Envelope;
      expired?: { flow: Flow; key: string; reason: string };
      unknown?: { flow: Flow; key: string };
    };

export interface TimelineEntry {
  incarnation: number;
  position: number;
  appended_at: number;
  event: TimelineEvent;
}

export interface TimelinePage {
  incarnation: number;
  first_retained_position: number;
  last_position: number;
  entries: TimelineEntry[];
}

export interface Placement {
  route: Signed<Route>;
  initial_state?: { devices: Signed<DeviceList>; standby_routes: Signed<Route>[] };
}

export interface AccountInfo {
  route: CommittedRoute;
  devices: Signed<DeviceList>;
  pending_message_count: number;
}

export interface Problem {
  code: string;
  detail: string;
  route?: CommittedRoute | null;
  retry_after_ms?: number | null;
}
