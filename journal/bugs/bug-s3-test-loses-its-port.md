# The S3 tests could lose their server's port

Found by a CI run beside other work: `TestS3Bucket` failed, because MinIO reported "Specified port is already in use".

`StartServer` took a free port from the kernel, closed it, and passed it to MinIO, which needs a second or more to bind it. Meanwhile the kernel could assign it to any other test's socket.

An accepted connection now stays open on that port. The kernel then assigns the port to nobody, and MinIO can still listen on it. The product was not involved.
