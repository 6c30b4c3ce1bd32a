// The matching call: 50 drivers to one pickup. The drivers are made up, since no query caller may read real probes.
import {call} from './api.js';
import {bar, byId, element} from './dom.js';
import {decodePolyline, lineFeature, moved, pointFeature, toLonLat, toPoint} from './geo.js';
import {callUnderMetric, chosenMetric} from './metric.js';
import {change, remarkOn} from './question.js';
import * as units from './units.js';

const DRIVERS = 50;
const FARTHEST_M = 1800;
const GOLDEN_ANGLE = Math.PI * (3 - Math.sqrt(5));

/** @typedef {{index: number, place: LonLat, durationMs: number, distanceM: number}} Driver */

/**
 * @param {import('./map_view.js').MapView} view
 * @param {import('./question.js').Question} question
 * @returns {Tool}
 */
export function matchTool(view, question) {
  return {
    hint: 'Click a pickup to rank 50 made-up drivers round it.',
    click(pickup) {
      view.draw('stops', [pointFeature(pickup, {label: 'P', fill: '#ffb454'})]);
      const match = new Match(view, pickup);
      return question.set('match', [pickup], () => match.ask());
    },
  };
}

class Match {
  /** @type {{metric: string, ms: number[]} | undefined} The times to which later ones are compared. */
  #first;
  /** @type {Driver | undefined} */
  #traced;
  /** @type {number | undefined} The index of the driver whose row was clicked. */
  #chosen;

  /**
   * @param {import('./map_view.js').MapView} view
   * @param {LonLat} pickup
   */
  constructor(view, pickup) {
    this.view = view;
    this.pickup = toPoint(pickup);
    // A sunflower's spiral spreads them evenly.
    this.sources = Array.from({length: DRIVERS}, (_, i) =>
      toPoint(moved(pickup, FARTHEST_M * Math.sqrt((i + 1) / DRIVERS), i * GOLDEN_ANGLE)));
  }

  /** @returns {Promise<import('./question.js').Answer>} */
  async ask() {
    const request = {sources: this.sources, targets: [this.pickup], withDistances: true, withPositions: true};
    const metric = chosenMetric();
    const reply = await callUnderMetric('Matrix', request);
    const ranked = reply.durationsMs
      .map((durationMs, index) =>
        ({index, durationMs, distanceM: reply.distancesM[index], place: toLonLat(reply.sourcePositions[index])}))
      .filter((driver) => driver.durationMs >= 0)
      .sort((a, b) => a.durationMs - b.durationMs);
    if (reply.unplaced?.some(({side}) => side === 'target')) throw new Error('There is no road near that place.');
    if (ranked.length === 0) {
      const advice = metric.avoid ? 'Avoid fewer roads, or click elsewhere.' : 'Click nearer to a road.';
      throw new Error(`No driver can reach that place. ${advice}`);
    }
    if (this.#first?.metric !== JSON.stringify(metric)) {
      this.#first = {metric: JSON.stringify(metric), ms: reply.durationsMs};
    }
    const firstMs = this.#first.ms;
    return {
      snapshot: reply.snapshot,
      durationMs: ranked[0].durationMs,
      detail: `for the best of ${ranked.length}`,
      remark: remarkOn('The pickup', reply, ({side}) => side === 'target'),
      draw: () => this.#draw(toLonLat(reply.targetPositions[0]), ranked, firstMs),
    };
  }

  /**
   * @param {LonLat} pickup
   * @param {Driver[]} ranked
   * @param {number[]} firstMs
   */
  #draw(pickup, ranked, firstMs) {
    this.view.draw('stops', [pointFeature(pickup, {label: 'P', fill: '#ffb454'})]);
    const fill = (/** @type {number} */ rank) => (rank === 0 ? '#7cc4ff' : rank < 10 ? '#f1f5fa' : '#93a1b5');
    this.view.draw('drivers', ranked.map(({place}, i) => pointFeature(place, {label: String(i + 1), fill: fill(i)})));
    const longestMs = ranked[ranked.length - 1].durationMs;
    const traceChosen = () => {
      const rank = Math.max(0, ranked.findIndex(({index}) => index === this.#chosen));
      rows.forEach((row, at) => row.setAttribute('aria-current', String(at === rank)));
      this.#trace(ranked[rank], rows[rank]);
    };
    const rows = ranked.map((driver, rank) => {
      const row = element('li', '',
        element('span', 'faint', String(rank + 1)),
        element('strong', '', units.duration(driver.durationMs)),
        bar(driver.durationMs / longestMs),
        element('span', 'faint', units.distance(driver.distanceM)),
        change(firstMs[driver.index] < 0 ? 0 : driver.durationMs - firstMs[driver.index]));
      row.onmouseenter = () => this.#trace(driver, row);
      row.onclick = () => {
        this.#chosen = driver.index;
        traceChosen();
        this.view.reveal(driver.place);
      };
      row.tabIndex = 0;
      row.onkeydown = ({key}) => void (key === 'Enter' && row.click());
      return row;
    });
    // Each snapshot replaces the rows, which must not take the keyboard's place in the list away.
    const focused = [...byId('drivers').children].findIndex((row) => row === document.activeElement);
    byId('drivers').replaceChildren(...rows);
    rows[focused]?.focus({preventScroll: true});
    byId('drivers').onmouseleave = traceChosen;
    traceChosen();
  }

  /**
   * Draws a driver's way, unless the list has moved on by the time that it is known.
   * @param {Driver} driver
   * @param {Element} row
   */
  async #trace(driver, row) {
    this.#traced = driver;
    const points = [this.sources[driver.index], this.pickup];
    const ask = async () => call('Route', {points, ...chosenMetric()});
    const route = await ask().catch(() => undefined);
    if (this.#traced !== driver || !row.isConnected) return;
    this.view.draw('route', route ? [lineFeature(decodePolyline(route.polyline))] : []);
  }
}
