// The build puts MapLibre beside the page's modules.
export * from 'maplibre-gl';
