# Ordinary clients and balancers
