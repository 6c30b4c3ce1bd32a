// What the sender of a change to overrides or maps tells its own caller.
#pragma once

#include "base/error.h"

namespace kestrel::client {

// Makes the failure of a change that was sent say so if it leaves the outcome open.
inline void note_open_outcome(Error& failure) {
  if (is_silence(failure.code) && failure.message.find("may or may not") == std::string::npos) {
    failure.message += "; the change may or may not be made, and sending it again is safe";
  }
}

}  // namespace kestrel::client
