// Calls to the node that served the page.
import {askForToken, keepToken, keptToken} from './tokens.js';

const SERVICES = {
  Matrix: 'kestrel.v1.Kestrel',
  Route: 'kestrel.v1.Kestrel',
  Isochrone: 'kestrel.v1.Kestrel',
  Status: 'kestrel.cluster.pb.Cluster',
  Overview: 'kestrel.web.pb.Web',
  Order: 'kestrel.web.pb.Web',
  Jams: 'kestrel.web.pb.Web',
};
// A node may take long to read its map for the overview.
const PATIENCE_MS = {
  Matrix: 10_000, Route: 10_000, Isochrone: 10_000, Status: 5000, Overview: 65_000, Order: 25_000, Jams: 25_000,
};
const TILE_PATIENCE_MS = 65_000;
const TILE_RETRY_MS = 1000;

export class NodeLost extends Error {}

/** An error that the node has answered with. */
class Refusal extends Error {
  /** @param {{code: string, message: string}} reply */
  constructor({code, message}) {
    super(message.startsWith('departUnixMs') ? 'Leave at a time from now to a year ahead.' : message);
    this.code = code;
  }
}

/** @param {unknown} problem */
export function isNotFound(problem) {
  return problem instanceof Refusal && problem.code === 'not_found';
}

/** @param {unknown} problem */
export function isUnavailable(problem) {
  return problem instanceof Refusal && problem.code === 'unavailable';
}

/** @param {number} ms */
export function pause(ms) {
  return new Promise((resume) => setTimeout(resume, ms));
}

/**
 * @param {string | null} token
 * @returns {Record<string, string>}
 */
function credentials(token) {
  return token ? {Authorization: `Bearer ${token}`} : {};
}

/**
 * Asks for a token whenever the node wants another. Throws NodeLost or a Refusal.
 * @template {keyof Replies} Method
 * @param {Method} method
 * @param {object} request
 * @returns {Promise<Replies[Method]>}
 */
export async function call(method, request = {}) {
  const purpose = method === 'Order' ? 'orders' : 'queries';
  for (let typed = /** @type {string | null} */ (null); ; ) {
    /** @type {Response | undefined} */
    const response = await fetch(`${SERVICES[method]}/${method}`, {
      method: 'POST',
      headers: {'Content-Type': 'application/json', ...credentials(typed ?? keptToken(purpose))},
      body: JSON.stringify(request),
      signal: AbortSignal.timeout(PATIENCE_MS[method]),
    }).catch(() => undefined);
    // What is not JSON comes from a proxy in front of the node.
    const reply = await response?.json().catch(() => undefined);
    if (!response || !reply) throw new NodeLost('This node does not answer.');
    const needsToken = response.status === 401 || response.status === 403;
    if (typed && !needsToken) keepToken(purpose, typed);
    if (response.ok) return reply;
    typed = needsToken ? await askForToken(purpose, typed !== null) : null;
    if (!typed) throw new Refusal(reply);
  }
}

/**
 * Asks until the node has time for the tile, or the map no longer wants it. The map keeps the old tile meanwhile.
 * @param {string} path
 * @param {AbortSignal} unwanted
 */
export async function fetchTile(path, unwanted) {
  for (; ; await pause(TILE_RETRY_MS)) {
    unwanted.throwIfAborted();
    const signal = AbortSignal.any([unwanted, AbortSignal.timeout(TILE_PATIENCE_MS)]);
    const tile = await fetch(path, {headers: credentials(keptToken('queries')), signal})
      .then((response) => (response.ok ? response.arrayBuffer() : undefined))
      .catch(() => undefined);
    if (tile) return tile;
  }
}
