// How the map looks. Labels use the browser's own fonts, so nothing is fetched but tiles.

/** @typedef {import('./maplibre-gl.mjs').ExpressionSpecification} Expression */
/** @typedef {import('./maplibre-gl.mjs').LayerSpecification} Layer */

export const STREET_ZOOM = 14;
export const TILE_SCHEME = 'kestrel';
const LAST_TILE_ZOOM = 15;
const GROUND = '#0b1017';
const ACCENT = '#7cc4ff';
const HUES = [
  '#5aa9e6', '#f2a65a', '#6fcf97', '#e77c8e', '#b794f4', '#e9d66b',
  '#4fd1c5', '#f08fd4', '#a3c75a', '#c9d3e0', '#8091f2',
];

/**
 * By percentage of free flow. It also runs from loud to quiet, so it reads without telling red from green.
 * @type {[number, string][]}
 */
export const RAMP = [
  [5, '#ff2d55'], [25, '#ff5a3c'], [45, '#f5a83a'], [65, '#8fb55e'], [80, '#35937f'], [100, '#2a6f78'],
];

/** @type {Expression} */
const SPEED_COLOUR = ['case', ['!', ['has', 'flow']], '#4a5568', ['==', ['get', 'flow'], 0], '#e879f9',
  ['interpolate', ['linear'], ['get', 'flow'], ...RAMP.flat()]];

/**
 * @param {string} property
 * @returns {Expression}
 */
function colourBy(property) {
  return ['to-color', ['at', ['%', ['get', property], HUES.length], ['literal', HUES]]];
}

/**
 * @param {(pixels: Expression) => Expression} scaled
 * @returns {Expression}
 */
function byRoadWidth(scaled) {
  /** @type {(pixels: number[]) => Expression} */
  const byRank = (pixels) => scaled(['at', ['get', 'rank'], ['literal', pixels]]);
  return ['interpolate', ['exponential', 1.5], ['zoom'],
    5, byRank([0.9, 0.6, 0.5, 0.4, 0.3, 0.3]),
    11, byRank([2, 1.5, 1.1, 0.8, 0.5, 0.4]),
    13.9, byRank([3.6, 3.2, 2.6, 2, 1.2, 0.7]),
    STREET_ZOOM, byRank([2.6, 2.2, 1.8, 1.4, 0.9, 0.6]),
    18, byRank([11, 9, 8, 7, 5, 3])];
}

/**
 * @param {string} id
 * @param {string} source
 * @param {Expression} colour
 * @returns {Layer}
 */
function roads(id, source, colour) {
  return {
    id, source, 'source-layer': 'roads', type: 'line',
    layout: {visibility: 'none', 'line-sort-key': ['-', ['get', 'rank']]},
    paint: {
      'line-color': colour,
      'line-width': byRoadWidth((width) => width),
      'line-opacity': ['at', ['get', 'rank'], ['literal', [1, 1, 0.95, 0.85, 0.6, 0.45]]],
      // The two directions of a street lie side by side.
      'line-offset': byRoadWidth((width) => ['case', ['==', ['get', 'directions'], 2], ['*', width, 0.55], 0]),
    },
  };
}

/**
 * @param {string} property
 * @param {number} size
 * @returns {import('./maplibre-gl.mjs').SymbolLayerSpecification['layout']}
 */
function text(property, size) {
  return {'text-field': ['get', property], 'text-font': ['sans-serif'], 'text-size': size};
}

/** @type {Layer} */
const ROAD_NAMES = {
  id: 'names', source: 'speeds', 'source-layer': 'roads', type: 'symbol', minzoom: STREET_ZOOM + 1,
  filter: ['has', 'name'],
  layout: {...text('name', 11), visibility: 'none', 'symbol-placement': 'line'},
  paint: {'text-color': '#c3ccd9', 'text-halo-color': GROUND, 'text-halo-width': 1.5},
};

/** @type {Layer} */
const REGION_NAMES = {
  id: 'region-names', source: 'regions', type: 'symbol',
  layout: {
    ...text('label', 12), visibility: 'none', 'text-max-width': 24,
    'text-field': ['step', ['zoom'], ['get', 'label'], 7, ['concat', ['get', 'label'], '\n', ['get', 'detail']]],
  },
  paint: {'text-color': '#fff', 'text-halo-color': GROUND, 'text-halo-width': 2},
};

/** The layers that each view shows. */
export const VIEWS = {speeds: ['speeds', 'names'], regions: ['regions', 'region-names'], cells: ['cells']};

/**
 * @param {string} source
 * @param {string} colour
 * @param {number} width
 * @param {number} blur
 * @returns {Layer}
 */
function line(source, colour, width, blur = 0) {
  return {
    id: `${source}-${width}`, source, type: 'line',
    layout: {'line-cap': 'round', 'line-join': 'round'},
    paint: {'line-color': colour, 'line-width': width, 'line-blur': blur},
  };
}

/**
 * Discs with text, from points with a `label` and a `fill`. Points come in order of importance.
 * @param {string} source
 * @param {number} radius
 * @param {number} fullZoom Below it they shrink, and lose their text.
 * @returns {Layer[]}
 */
function discs(source, radius, fullZoom) {
  return [{
    id: source, source, type: 'circle',
    layout: {'circle-sort-key': ['-', ['id']]},
    paint: {
      'circle-radius': ['interpolate', ['exponential', 2], ['zoom'], fullZoom - 3, 2, fullZoom, radius],
      'circle-color': ['get', 'fill'], 'circle-stroke-color': GROUND, 'circle-stroke-width': 1.5,
    },
  }, {
    id: `${source}-labels`, source, type: 'symbol', minzoom: fullZoom,
    layout: {...text('label', radius + 1), 'text-padding': 0},
    paint: {'text-color': GROUND, 'text-halo-color': GROUND, 'text-halo-width': 0.2},
  }];
}

/** @returns {import('./maplibre-gl.mjs').StyleSpecification} */
export function mapStyle() {
  const tiles = (/** @type {string} */ theme) => /** @type {import('./maplibre-gl.mjs').SourceSpecification} */ (
    {type: 'vector', maxzoom: LAST_TILE_ZOOM, tiles: [`${TILE_SCHEME}://${theme}/{z}/{x}/{y}`]});
  /** @type {import('./maplibre-gl.mjs').SourceSpecification} */
  const drawn = {type: 'geojson', generateId: true, data: {type: 'FeatureCollection', features: []}};
  return {
    version: 8,
    sources: {
      speeds: tiles('speeds'), cells: tiles('cells'),
      regions: drawn, jams: drawn, route: drawn, others: drawn, areas: drawn, drivers: drawn, stops: drawn,
    },
    layers: [
      {id: 'ground', type: 'background', paint: {'background-color': GROUND}},
      {id: 'areas', source: 'areas', type: 'fill', paint: {'fill-color': ACCENT, 'fill-opacity': 0.16}},
      line('areas', ACCENT, 1),
      line('others', '#8792a6', 12), line('others', GROUND, 9),
      // The route is an outline, so that its roads keep their colours.
      line('route', ACCENT, 14), line('route', GROUND, 9),
      line('jams', '#ff2d5570', 28, 14),
      roads('speeds', 'speeds', SPEED_COLOUR),
      roads('regions', 'cells', colourBy('region')),
      roads('cells', 'cells', colourBy('cell')),
      ROAD_NAMES, ...discs('drivers', 10, 12), ...discs('stops', 13, 3),
      // Of labels that meet, the later one is drawn.
      REGION_NAMES,
    ],
  };
}
