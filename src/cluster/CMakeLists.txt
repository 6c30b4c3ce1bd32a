kestrel_module(cluster kestrel_net)
