import {isNotFound} from './api.js';
import {pointFeature, toPoint} from './geo.js';
import {callUnderMetric} from './metric.js';
import {remarkOn} from './question.js';

const SECONDS = [600, 300, 120];

/**
 * @param {import('./map_view.js').MapView} view
 * @param {import('./question.js').Question} question
 * @returns {Tool}
 */
export function areaTool(view, question) {
  /** @param {LonLat} place */
  async function ask(place) {
    const reply = await callUnderMetric('Isochrone', {point: toPoint(place), seconds: SECONDS}).catch((problem) => {
      throw isNotFound(problem) ? new Error('Click nearer to a road.') : problem;
    });
    return {
      snapshot: reply.snapshot,
      durationMs: SECONDS[0] * 1000,
      detail: 'from A, and 5 and 2 min',
      remark: remarkOn('A', reply, () => true),
      draw: () => view.draw('areas', JSON.parse(reply.geojson).features),
    };
  }

  return {
    hint: 'Click a place, to see how far a car gets from it.',
    click(place) {
      view.draw('stops', [pointFeature(place, {label: 'A', fill: '#ffb454'})]);
      return question.set('area', [place], () => ask(place));
    },
  };
}
