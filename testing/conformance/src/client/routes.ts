/** The order of routes, and the hops that a standby policy allows. */

import type { Route, StandbyPolicy } from "./types.js";

const HOP_COUNT_LIMIT = 2048;

/** Orders routes by version and then by hop count. Exact for versions below 2^42. */
export function computeRank(route: Route): number {
  return route.version + (route.hop?.count ?? 0) / HOP_COUNT_LIMIT;
}

export function isAllowedHop(policy: StandbyPolicy, route: Route): boolean {
  if (!route.hop || policy.version !== route.version || policy.incarnation !== route.incarnation) return false;
  return route.hop.any_relay
    ? policy.any_relay !== null
    : policy.preferred_homes.some(({ home }) => home === route.home);
}
