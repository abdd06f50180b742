# unopenable-folder-pins-images

**Found** by a model, while testing the preview. While one layered disk's folder could not be opened, no image could be removed.

**Cause.** An etcd that has gone back may have missed a reset, so a disk's record alone was never believed.

**Fix.** If the head shows that the disk has never been reset, reverted or reopened, even its oldest record names all its images.

**Test.** The script of this name.

**What stays.** For any other disk only the folder knows. Its files may be put back, so the refusal is right, and names the ways out.
