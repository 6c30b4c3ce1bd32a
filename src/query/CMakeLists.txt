kestrel_module(query kestrel_client kestrel_directions kestrel_isochrone kestrel_match kestrel_overlay kestrel_snapshot
               PkgConfig::sodium)
