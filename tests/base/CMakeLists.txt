kestrel_test(base kestrel_base)
