#include "overlay/search.h"
