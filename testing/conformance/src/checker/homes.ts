/** P4 (one home at a time). */

import { isDeepStrictEqual } from "node:util";
import { computeRank, isAllowedHop } from "../client/routes.js";
import type { Exchange } from "../client/transport.js";
import type { Route } from "../client/types.js";
import { type AccountHistory, type Check, describeExchange, getCommittedRoute, getErrorCode } from "./observations.js";
import { RunningMaximum } from "./running-maximum.js";

/** Whether the response is one that only the home of an active account may give. */
function isServed(exchange: Exchange): boolean {
  const isAnswered = [200, 204].includes(exchange.status) || /^(key|after)_/.test(getErrorCode(exchange) ?? "");
  return (
    isAnswered && /^\/v1\/(messages|timeline|account)/.test(exchange.path) && !exchange.path.includes("archived=true")
  );
}

/** Returns one committed route for each rank, in ascending order. */
export function listRoutes(account: AccountHistory): Route[] {
  const routes = new Map(account.committedRoutes.map(({ route }) => [computeRank(route), route]));
  return [...routes.values()].sort((left, right) => computeRank(left) - computeRank(right));
}

export const HOME_CHECKS = {
  *"P4 one route for a version"({ accounts }) {
    for (const { id, committedRoutes } of accounts.values()) {
      const routes = new Map<number, Route>();
      for (const { route } of committedRoutes) {
        if (!isDeepStrictEqual(route, routes.get(computeRank(route)) ?? route))
          yield `${id} has two routes of rank ${computeRank(route)}`;
        routes.set(computeRank(route), route);
      }
    }
  },

  // Each served request is assigned the lowest rank that names its relay and is not below any
  // rank known when the request started. If this greedy assignment fails, no linearization exists.
  *"P4 only the newest home serves"({ accounts }) {
    for (const account of accounts.values()) {
      const routes = listRoutes(account).map((route) => ({
        home: route.home,
        rank: computeRank(route),
        proposedAt: Math.min(
          ...account.proposedRoutes
            .filter((proposal) => isDeepStrictEqual(proposal.route, route))
            .map(({ time }) => time),
          ...account.policies.filter(({ policy }) => isAllowedHop(policy, route)).map(({ time }) => time),
        ),
      }));
      const knownRank = new RunningMaximum();
      for (const exchange of account.exchanges) {
        const committed = getCommittedRoute(exchange);
        knownRank.addValue(exchange.end, committed ? computeRank(committed) : 0);
        if (!isServed(exchange)) continue;
        const minimum = knownRank.getValueBefore(exchange.start);
        const route = routes.find(({ rank, home }) => rank >= minimum && home === exchange.relay);
        if (route && route.proposedAt < exchange.end) knownRank.addValue(exchange.end, route.rank);
        else yield `${account.id} was at rank ${minimum} on another relay, yet ${describeExchange(exchange)}`;
      }
    }
  },

  *"P4 a former home points to a newer route"({ accounts }) {
    for (const account of accounts.values()) {
      const hostedRanks = new Map<string, RunningMaximum>();
      for (const exchange of account.exchanges) {
        const hostedRank = hostedRanks.get(exchange.relay) ?? new RunningMaximum();
        hostedRanks.set(exchange.relay, hostedRank);
        const route = getCommittedRoute(exchange);
        const code = getErrorCode(exchange);
        const hosted = hostedRank.getValueBefore(exchange.start);
        if (route?.home === exchange.relay && !code) hostedRank.addValue(exchange.end, computeRank(route));
        const isValidRedirect =
          route?.account === account.id && computeRank(route) > hosted && route.home !== exchange.relay;
        if (code === "account_not_found" || (code === "moved" && !isValidRedirect)) {
          yield `${describeExchange(exchange)} with ${JSON.stringify(route)}, from ${exchange.relay}, which hosted rank ${hosted}`;
        }
      }
    }
  },

  *"P4 a drained or rolled-back relay serves nothing"({ records }) {
    for (const marker of records) {
      if (marker.type !== "drained" && marker.type !== "rolled_back") continue;
      for (const exchange of records.filter((record) => record.type === "exchange")) {
        if (exchange.relay === marker.relay && exchange.start > marker.time && isServed(exchange)) {
          yield `${marker.type} at ${marker.time}, yet ${describeExchange(exchange)}`;
        }
      }
    }
  },
} satisfies Record<string, Check>;
