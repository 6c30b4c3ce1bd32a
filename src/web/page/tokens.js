// The tokens that the page has been given. One is kept only once the node has taken it, and only for this tab.
import {byId, show} from './dom.js';

/** @typedef {'queries' | 'orders'} Purpose */

const WANTED = {
  queries: 'Enter the query token, or any higher one.',
  orders: 'Jams and bursts need the ingest token, or the admin’s.',
};

/** @param {Purpose} purpose */
export function keptToken(purpose) {
  return sessionStorage.getItem(purpose) ?? sessionStorage.getItem('queries');
}

/**
 * @param {Purpose} purpose
 * @param {string} token
 */
export function keepToken(purpose, token) {
  sessionStorage.setItem(purpose, token);
}

/**
 * Null if the user declines.
 * @param {Purpose} purpose
 * @param {boolean} lastWasWrong
 */
export async function askForToken(purpose, lastWasWrong) {
  const dialog = /** @type {HTMLDialogElement} */ (byId('login'));
  const input = /** @type {HTMLInputElement} */ (byId('token'));
  if (!dialog.open) {
    show('login-reason', WANTED[purpose]);
    show('login-wrong', lastWasWrong ? 'That token is wrong.' : '');
    input.value = dialog.returnValue = '';
    dialog.showModal();
  }
  await new Promise((closed) => dialog.addEventListener('close', closed, {once: true}));
  return dialog.returnValue === 'continue' ? input.value.trim() : null;
}
