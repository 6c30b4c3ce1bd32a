// The one question on show. It is asked again under each new snapshot, so that its answer can be watched.
import {keepInAddress} from './address.js';
import {NodeLost} from './api.js';
import {byId, element, messageOf, show, withdraw} from './dom.js';
import {describeMetric} from './metric.js';
import * as units from './units.js';

/**
 * @typedef {object} Answer
 * @property {Snapshot} snapshot
 * @property {number} durationMs
 * @property {string} detail
 * @property {string} remark What the user should know of where the points were put.
 * @property {() => void} draw
 */

/** @param {number} ms How much a time has grown. */
export function change(ms) {
  if (Math.abs(ms) < 1000) return element('span', '');
  return element('span', ms > 0 ? 'worse' : 'better', `${ms > 0 ? '+' : '−'}${units.duration(Math.abs(ms))}`);
}

/**
 * Says so if a point was put somewhere else than it was clicked.
 * @param {string} name
 * @param {Displaced} reply
 * @param {(point: Displacement) => boolean} isIt
 */
export function remarkOn(name, {moved = [], offRoad = []}, isIt) {
  const [closed, far] = [moved.find(isIt), offRoad.find(isIt)];
  const away = units.distance((closed ?? far)?.distanceM ?? 0);
  if (closed?.isAvoided) return `${name} is on a road that is avoided, and was moved ${away} to another.`;
  if (closed) return `${name} is on a closed road, and was moved ${away} to an open one.`;
  return far ? `${name} was moved ${away} to the nearest road.` : '';
}

export class Question {
  /** @type {{ask: () => Promise<Answer>, firstMs?: number, busy?: boolean, failure?: string} | undefined} */
  #current;
  /** @type {{snapshot: Snapshot, askedAt: number} | undefined} */
  #cited;
  /** While this is set, a new answer does not move the map. */
  holdsMapStill = false;

  /** @param {import('./map_view.js').MapView} view */
  constructor(view) {
    this.view = view;
    setInterval(() => this.#cite(), 1000);
  }

  /**
   * @param {string} tool
   * @param {LonLat[]} clicks The tool asks the same question if it is given these again.
   * @param {() => Promise<Answer>} [ask] With none, there is no question yet.
   */
  set(tool, clicks, ask) {
    keepInAddress('tool', [tool]);
    keepInAddress('at', clicks.map(String));
    return this.#begin(ask);
  }

  askAnew() {
    show('notice', '');
    return this.#begin(this.#current?.ask);
  }

  /** @param {() => Promise<Answer>} [ask] */
  #begin(ask) {
    this.#current = ask && {ask};
    this.#erase();
    return this.refresh();
  }

  async refresh() {
    const asked = this.#current;
    if (!asked || asked.busy) return;
    asked.busy = true;
    const askedAt = performance.now();
    // The last answer outlives its node, and goes on ageing.
    const outlives = (/** @type {unknown} */ problem) => problem instanceof NodeLost && this.#cited;
    const answer = await asked.ask().catch((problem) => (outlives(problem) ? undefined : messageOf(problem)));
    asked.busy = false;
    if (asked !== this.#current || answer === undefined) return;
    if (typeof answer === 'string') {
      this.#erase();
      if (answer !== asked.failure) show('notice', answer);
    } else {
      if (asked.failure) withdraw(asked.failure);
      const isFirst = asked.firstMs === undefined;
      asked.firstMs ??= answer.durationMs;
      present(answer, asked.firstMs);
      this.#cited = {snapshot: answer.snapshot, askedAt};
      this.#cite();
      if (!isFirst) this.view.keepInView();
      else if (!this.holdsMapStill) this.view.reveal();
    }
    asked.failure = typeof answer === 'string' ? answer : undefined;
  }

  #cite() {
    if (!this.#cited) return;
    const {snapshot, askedAt} = this.#cited;
    const ageMs = Number(snapshot.ageMs ?? 0) + performance.now() - askedAt;
    const hasAge = !snapshot.degraded || Number(snapshot.ageMs) > 0;
    const {id, metric = ''} = snapshot;
    const parts = [`Snapshot ${id}`, describeMetric(metric), hasAge && `${units.age(ageMs)} old`];
    byId('citation').title = metric && `Metric ${metric}`;
    show('citation', parts.filter(Boolean).join(', '));
  }

  #erase() {
    this.#cited = undefined;
    this.view.draw('route', []);
    this.view.draw('others', []);
    this.view.draw('areas', []);
    this.view.draw('drivers', []);
    show('others', '');
    byId('drivers').replaceChildren();
    byId('answer').hidden = true;
  }
}

/**
 * @param {Answer} answer
 * @param {number} firstMs
 */
function present({snapshot, durationMs, detail, remark, draw}, firstMs) {
  byId('answer').hidden = false;
  show('headline', units.duration(durationMs));
  byId('change').replaceChildren(change(durationMs - firstMs));
  show('detail', detail);
  show('remark', remark);
  show('degraded', snapshot.degraded ? `Degraded: ${snapshot.degradedReason}` : '');
  draw();
}
