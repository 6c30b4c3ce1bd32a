// A lesson in a checkpoint's summary. evidence.proto gives its bytes.
#pragma once

#include "base/error.h"
#include "history/lesson.h"
#include "ingest/owner/evidence.pb.h"

namespace kestrel::ingest {

// Paces are rounded by up to 2%.
pb::Lesson encode_lesson(const history::Lesson& lesson);
// Of a region with so many segments.
Result<history::Lesson> decode_lesson(const pb::Lesson& stored, size_t segments);

}  // namespace kestrel::ingest
