import { HOME_CHECKS } from "./homes.js";
import { MESSAGE_CHECKS } from "./messages.js";
import { PROGRESS_CHECKS } from "./progress.js";
import { TIMELINE_CHECKS } from "./timelines.js";

export const CHECKS = { ...MESSAGE_CHECKS, ...TIMELINE_CHECKS, ...HOME_CHECKS, ...PROGRESS_CHECKS };
