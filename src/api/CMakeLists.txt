kestrel_module(api kestrel_query)
