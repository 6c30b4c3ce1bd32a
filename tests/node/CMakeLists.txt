kestrel_test(node kestrel_node)
