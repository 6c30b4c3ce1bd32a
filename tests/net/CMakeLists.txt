kestrel_test(net kestrel_net kestrel_proto)
