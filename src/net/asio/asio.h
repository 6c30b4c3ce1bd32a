// The parts of Boost.Asio that the transport uses. Only this folder and its two front doors, loop_thread.cc and
// server.cc, include it.
#pragma once

// clang-format off
#include <utility>  // Boost 1.74 forgets it.
#include <boost/asio/basic_waitable_timer.hpp>
#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/posix/basic_stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl.hpp>
// clang-format on

namespace kestrel::net {

namespace asio = boost::asio;
using ErrorCode = boost::system::error_code;
using Tcp = asio::ip::tcp;
// Naming the executor saves a type-erased copy of it in every operation.
using Socket = asio::basic_stream_socket<Tcp, asio::io_context::executor_type>;
using Descriptor = asio::posix::basic_stream_descriptor<asio::io_context::executor_type>;

}  // namespace kestrel::net
