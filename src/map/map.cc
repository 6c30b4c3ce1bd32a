#include "map/map.h"
