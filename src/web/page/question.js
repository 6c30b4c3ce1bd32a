// The one question on show. It is asked again under each new snapshot, so that its answer can be watched.
import {byId, element, messageOf, show} from './dom.js';
import * as units from './units.js';

/**
 * @typedef {object} Answer
 * @property {Snapshot} snapshot
 * @property {number} durationMs
 * @property {string} detail
 * @property {() => void} draw
 */

/** @param {number} ms How much a time has grown. */
export function change(ms) {
  if (Math.abs(ms) < 1000) return element('span', '');
  return element('span', ms > 0 ? 'worse' : 'better', `${ms > 0 ? '+' : '−'}${units.duration(Math.abs(ms))}`);
}

export class Question {
  /** @type {{ask: () => Promise<Answer>, firstMs?: number, busy?: boolean, failed?: boolean} | undefined} */
  #current;

  /** @param {import('./map_view.js').MapView} view */
  constructor(view) {
    this.view = view;
  }

  /** @param {() => Promise<Answer>} [ask] With none, there is no question. */
  set(ask) {
    this.#current = ask && {ask};
    this.#erase();
    return this.refresh();
  }

  async refresh() {
    const asked = this.#current;
    if (!asked || asked.busy) return;
    asked.busy = true;
    const answer = await asked.ask().catch(messageOf);
    asked.busy = false;
    if (asked !== this.#current) return;
    if (typeof answer === 'string') {
      this.#erase();
      show('notice', answer);
    } else {
      if (asked.failed) show('notice', '');
      asked.firstMs ??= answer.durationMs;
      present(answer, asked.firstMs);
    }
    asked.failed = typeof answer === 'string';
  }

  #erase() {
    this.view.draw('route', []);
    this.view.draw('drivers', []);
    byId('drivers').replaceChildren();
    byId('answer').hidden = true;
  }
}

/**
 * @param {Answer} answer
 * @param {number} firstMs
 */
function present({snapshot, durationMs, detail, draw}, firstMs) {
  byId('answer').hidden = false;
  show('headline', units.duration(durationMs));
  byId('change').replaceChildren(change(durationMs - firstMs));
  show('detail', detail);
  const age = snapshot.degraded ? '' : `, ${units.age(Number(snapshot.ageMs ?? 0))} old`;
  show('citation', `Snapshot ${snapshot.id}${age}`);
  show('degraded', snapshot.degraded ? `Degraded: ${snapshot.degradedReason}` : '');
  draw();
}
