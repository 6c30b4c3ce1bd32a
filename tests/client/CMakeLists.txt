kestrel_test(client kestrel_client)
