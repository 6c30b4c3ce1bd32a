// Calls to the node that served the page. A token is kept for this tab only.
import {byId} from './dom.js';

const SERVICES = {
  Matrix: 'kestrel.v1.Kestrel',
  Route: 'kestrel.v1.Kestrel',
  Status: 'kestrel.cluster.pb.Cluster',
  Overview: 'kestrel.web.pb.Web',
  Order: 'kestrel.web.pb.Web',
};
const PATIENCE_MS = 65_000;

/** @returns {Record<string, string>} */
export function credentials() {
  const token = sessionStorage.getItem('token');
  return token ? {Authorization: `Bearer ${token}`} : {};
}

/**
 * Asks for a token whenever the node wants another. Throws an Error with the node's message.
 * @template {keyof Replies} Method
 * @param {Method} method
 * @param {object} request
 * @returns {Promise<Replies[Method]>}
 */
export async function call(method, request = {}) {
  for (;;) {
    const response = await fetch(`${SERVICES[method]}/${method}`, {
      method: 'POST',
      headers: {'Content-Type': 'application/json', ...credentials()},
      body: JSON.stringify(request),
      signal: AbortSignal.timeout(PATIENCE_MS),
    }).catch(() => Promise.reject(new Error('this node does not answer')));
    const reply = await response.json();
    if (response.ok) return reply;
    const needsToken = response.status === 401 || response.status === 403;
    if (!needsToken || !(await askForToken(reply.message))) throw new Error(reply.message);
  }
}

/**
 * False if the user declines.
 * @param {string} reason
 */
async function askForToken(reason) {
  const dialog = /** @type {HTMLDialogElement} */ (byId('login'));
  const input = /** @type {HTMLInputElement} */ (byId('token'));
  if (!dialog.open) {
    byId('login-reason').textContent = reason;
    input.value = '';
    dialog.showModal();
  }
  await new Promise((closed) => dialog.addEventListener('close', closed, {once: true}));
  if (input.validity.valid) sessionStorage.setItem('token', input.value.trim());
  return input.validity.valid;
}
